"""Who is at the other end, and how to talk to them. `identity` and `addresses` import no server library."""
