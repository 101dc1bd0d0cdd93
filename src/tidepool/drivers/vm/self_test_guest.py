"""A guest of a few instructions, so that a host can try its accelerator without an image.

At each tick of its timer it prints a byte that depends on all that a checkpoint has to keep: a general
register, a vector register and a megabyte of memory. If the timer is not kept, it prints no more.
"""

import struct

OUTPUT_PORT = 0xE9
_LOADED_AT = 0x100000
_MULTIBOOT, _ADDRESSES_GIVEN = 0x1BADB002, 0x10000
_PAGES = 256
_WORD = 0xFFFFFFFF
# 32-bit machine code, beside its source.
_LISTING = """
    bc00001800           mov esp, 0x180000
    b0ff                 mov al, 0xff
    e621                 out 0x21, al  ; mask the old interrupt controller
    c70500011800c5000800 mov [0x180100], 0x80000 + tick  ; interrupt 32 goes to `tick`
    c70504011800008e1000 mov [0x180104], 0x108e00
    6800001800           push 0x180000
    6800000701           push 0x1070000
    0f015c2402           lidt [esp+2]
    c70508001800ffff0000 mov [0x180008], 0xffff  ; a code segment, as the loader's is in read-only memory
    c7050c001800009bcf00 mov [0x18000c], 0xcf9b00
    0f01542402           lgdt [esp+2]
    b800020000           mov eax, 0x200
    0f22e0               mov cr4, eax
    660fefc0             pxor xmm0, xmm0
    b801000000           mov eax, 1
    0fa2                 cpuid
    89cf                 mov edi, ecx
    81e700000010         and edi, 0x10000000  ; AVX is used if there is any
    7417                 jz timer
    b800020400           mov eax, 0x40200
    0f22e0               mov cr4, eax
    31c9                 xor ecx, ecx
    31d2                 xor edx, edx
    b807000000           mov eax, 7
    0f01d1               xsetbv
    c5fc77               vzeroall
    31db                 timer: xor ebx, ebx
    c705f000e0feff010000 mov [0xfee000f0], 0x1ff  ; the APIC's timer, every 10 ms
    c705e003e0fe0b000000 mov [0xfee003e0], 0xb
    c7052003e0fe20000200 mov [0xfee00320], 0x20020
    c7058003e0fe80969800 mov [0xfee00380], 10000000
    fb                   idle: sti
    f4                   hlt
    bc00001800           tick: mov esp, 0x180000
    c705b000e0fe00000000 mov [0xfee000b0], 0  ; end of interrupt
    be00002000           mov esi, 0x200000
    69db0d661900         page: imul ebx, ebx, 1664525
    031e                 add ebx, [esi]
    43                   inc ebx
    891e                 mov [esi], ebx
    81c600100000         add esi, 4096
    81fe00003000         cmp esi, 0x300000
    75e7                 jne page
    85ff                 test edi, edi
    750e                 jnz avx
    660f6ecb             movd xmm1, ebx
    660ffec1             paddd xmm0, xmm1
    660f7ec0             movd eax, xmm0
    eb17                 jmp print
    c5f96ecb             avx: vmovd xmm1, ebx
    c4e27d58c9           vpbroadcastd ymm1, xmm1
    c5fdfec1             vpaddd ymm0, ymm0, ymm1
    c4e37d39c101         vextracti128 xmm1, ymm0, 1  ; the upper half, which only XSAVE keeps
    c5f97ec8             vmovd eax, xmm1
    c1e818               print: shr eax, 24
    e6e9                 out 0xe9, al
    eba1                 jmp idle
"""


def kernel() -> bytes:
    checksum = -(_MULTIBOOT + _ADDRESSES_GIVEN) & _WORD
    addresses = (_LOADED_AT, _LOADED_AT, 0, 0, _LOADED_AT + 32)
    code = "".join(line.split()[0] for line in _LISTING.strip().splitlines())
    return struct.pack("<8I", _MULTIBOOT, _ADDRESSES_GIVEN, checksum, *addresses) + bytes.fromhex(code)


def expected_output(length: int) -> bytes:
    pages, register, vector, output = [0] * _PAGES, 0, 0, bytearray()
    for _ in range(length):
        for page in range(_PAGES):
            register = pages[page] = (register * 1664525 + pages[page] + 1) & _WORD
        vector = (vector + register) & _WORD
        output.append(vector >> 24)
    return bytes(output)
