#define LOW
#include "shim.c"
