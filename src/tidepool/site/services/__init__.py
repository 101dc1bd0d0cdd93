"""What the reconciler asks: who is alive, who is sound, where a thing should go, and when to save."""
