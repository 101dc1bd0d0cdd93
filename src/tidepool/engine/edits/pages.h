/* Leaves the content of memory to the agent, which listens in the images' folder. pages_code.h has the code, and
 * drivers/snapshot/memory/wire.py the other end. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { PAGES_PROCESS, PAGES_COMMON, PAGES_SHARED, PAGES_SEGMENT, PAGES_DELETED, PAGES_FORK };
enum { PAGES_PROBED_AT_ONCE = 1 << 16 };

struct pstree_item;
struct pages_probe { unsigned long start, length; unsigned char resident[PAGES_PROBED_AT_ONCE]; };

extern bool pages_by_agent(void);
extern int pages_give_file(int kind, uint64_t id, uint64_t device, int file);
extern int pages_await_agent(void);
extern int pages_give_detached_segments(void);
extern int pages_before_fork(struct pstree_item *child);
extern int pages_fill_process(struct pstree_item *task);
extern int pages_fill_object(int kind, uint64_t id, void *memory, uint64_t size);
extern int pages_fill_file(int kind, uint64_t id, uint64_t device, int file);
