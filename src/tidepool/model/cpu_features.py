"""The bits of `Cpu.features`: these words of CPUID in a row. Snapshots keep them, so only ever add words."""

from typing import NamedTuple

EAX, EBX, ECX, EDX = range(4)


class Word(NamedTuple):
    leaf: int
    subleaf: int
    register: int
    # From bit 0. A "-" is known to be for the kernel alone, or only a hint about speed. All others count,
    # the unknown ("?", and those past the end) too, as a new CPU may put new instructions there.
    names: str

    def counted(self, value: int) -> int:
        return value & ~sum(1 << bit for bit, name in enumerate(self.names.split()) if name == "-")


AVX10_VERSION = Word(0x24, 0, EBX, "avx10.1 avx10.2")  # a number, which is kept as that many bits
# Approximate instructions, such as rsqrtps, round differently between vendors. So each vendor is a bit.
VENDOR = Word(0, 0, EBX, "intel-rounding amd-rounding other-rounding")
WORDS = (
    Word(1, 0, ECX, "sse3 pclmulqdq - - - - - - - ssse3 - - fma cx16 - - ? - - sse4.1 sse4.2 - movbe popcnt -"
         " aes xsave osxsave avx f16c rdrand -"),
    Word(7, 0, EBX, "fsgsbase - - bmi1 hle avx2 - - bmi2 - - rtm - - mpx - avx512f avx512dq rdseed adx -"
         " avx512ifma ? clflushopt clwb - avx512pf avx512er avx512cd sha avx512bw avx512vl"),
    Word(7, 0, ECX, "prefetchwt1 avx512vbmi - - pku waitpkg avx512vbmi2 - gfni vaes vpclmulqdq avx512vnni"
         " avx512bitalg - avx512vpopcntdq ? - - - - - - rdpid - - - ? movdiri movdir64b enqcmd - -"),
    Word(7, 0, EDX, "? - avx512-4vnniw avx512-4fmaps - - ? ? avx512vp2intersect - - - ? - serialize -"
         " tsxldtrk ? - - - ? amx-bf16 avx512fp16 amx-tile amx-int8 - - - - - -"),
    Word(0x80000001, 0, ECX, "lahf - - - - lzcnt sse4a - prefetchw - - xop - - ? lwp fma4 - ? - ? tbm"
         " - - - - - - - mwaitx -"),
    Word(0x80000001, 0, EDX, "- " * 27 + "rdtscp ? - 3dnowext 3dnow"),
    Word(0xD, 1, EAX, "xsaveopt xsavec xgetbv1 - -"),
    Word(0x80000008, 0, EBX, "clzero - - - rdpru - - - mcommit" + " -" * 23),
    Word(7, 1, EAX, "sha512 sm3 sm4 rao-int avx-vnni avx512bf16 - cmpccxadd - ? - - - ? ? ? ? - - - -"
         " amx-fp16 - avx-ifma ? - - - ? ? - movrs"),
    Word(7, 1, EDX, "? ? ? ? avx-vnni-int8 avx-ne-convert ? ? amx-complex ? avx-vnni-int16 ? ? - prefetchi"
         " - ? - - avx10 ? apx - - -"),
    Word(0x80000021, 0, EAX, "- " * 20 + "prefetchi - - avx512bmm - ? ? - - - - -"),
    Word(7, 1, EBX, "- - ? -"),
    Word(7, 1, ECX, "- - - ? - -"),
    Word(0x1E, 1, EAX, "amx-int8 amx-bf16 amx-complex amx-fp16 amx-fp8"),
    AVX10_VERSION,
    VENDOR,
)  # fmt: skip


def names_of(features: int) -> list[str]:
    found = []
    for place in range(features.bit_length()):
        if features >> place & 1:
            names = WORDS[place // 32].names.split() if place // 32 < len(WORDS) else []
            name = (names + ["?"] * 32)[place % 32]
            found.append(f"feature {place}" if name in "?-" else name)
    return found
