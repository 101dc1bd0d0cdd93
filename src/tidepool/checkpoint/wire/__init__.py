"""A version on its way: the `messages` of a push, the `codec` of its frames, and its `arrival`."""
