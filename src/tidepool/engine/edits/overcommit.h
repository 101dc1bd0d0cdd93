/* The kernel refuses any one request for more than the host's memory, but joins smaller ones into one mapping.
 * `call` is for `piece` bytes from `done` on, and gives 0 or a negative error, as this does. */
#pragma once
#define in_granted_pieces(size, call)                                                     \
	({                                                                                \
		unsigned long done = 0, piece = (size);                                   \
		long refusal = 0;                                                         \
		while (!refusal && done < (size)) {                                       \
			piece = min_t(unsigned long, piece, (size) - done);               \
			if (!(refusal = (call)))                                          \
				done += piece;                                            \
			else if (refusal == -ENOMEM && piece > 64UL << 20)                \
				refusal = 0, piece = piece >> 22 << 21;                   \
		}                                                                         \
		refusal;                                                                  \
	})
