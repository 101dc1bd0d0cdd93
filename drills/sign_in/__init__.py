"""Signs in to a local pool through a real OpenID provider."""
