import msgspec


def toml_value(value: object) -> str:
    """Text, a number or a list of those. TOML spells them as JSON does."""
    return msgspec.json.format(msgspec.json.encode(value), indent=0).decode()
