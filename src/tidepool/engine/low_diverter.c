#define LOW
#include "diverter.c"
