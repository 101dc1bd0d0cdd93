// Prints XCR0, and then "leaf subleaf eax ebx ecx edx" for all that the CPU's class may depend on.
// cc: -static
#include <cpuid.h>
#include <stdio.h>

int main(void)
{
	static const unsigned leaves[][2] = { { 0, 1 }, { 1, 1 }, { 7, 2 }, { 0xd, 63 }, { 0x1e, 2 }, { 0x24, 1 },
					      { 0x80000001, 1 }, { 0x80000008, 1 }, { 0x80000021, 1 } };
	unsigned a = 0, b, c = 0, d = 0, low = 3, high = 0;

	if (__get_cpuid(1, &a, &b, &c, &d) && (c & bit_OSXSAVE))
		__asm__ volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
	printf("%lu\n", (unsigned long)high << 32 | low);
	for (unsigned i = 0; i < sizeof(leaves) / sizeof(*leaves); i++)
		for (unsigned sub = 0; sub < leaves[i][1]; sub++)
			if (__get_cpuid_count(leaves[i][0], sub, &a, &b, &c, &d))
				printf("%u %u %u %u %u %u\n", leaves[i][0], sub, a, b, c, d);
	return 0;
}
