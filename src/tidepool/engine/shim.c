/* The shim is copied into each process of a restored job, and makes the system calls that would show the new host.
 * Its other half is drivers/snapshot/identity/.
 *
 * It runs in any program, in place of one instruction. So it has no C library, no globals, no vector registers, and no
 * lock that it waits for. */
// cc: -Os -shared -fPIC -nostdlib -ffreestanding -fno-strict-aliasing -fwrapv -mgeneral-regs-only -fno-stack-protector -fcf-protection=none -fno-asynchronous-unwind-tables -Wl,-z,noseparate-code
#include "shim/shim.h"

#include "shim/table.c"
#include "shim/folders.c"
#include "shim/files.c"
#include "shim/clocks.c"
#include "shim/proc.c"
#include "shim/signals.c"
#include "shim/filters.c"
#include "shim/limits.c"
#include "shim/sites.c"
#include "shim/raw_clock.c"
#include "shim/entry.c"
