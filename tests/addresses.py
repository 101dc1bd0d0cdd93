from tidepool.local.plan import new_plan, regular_fleet


def free_address():
    """On an IP of its own. A port of 127.0.0.1 that is free now may soon be taken by another test."""
    return new_plan(regular_fleet(1, 0)).nodes()[0].settings.listen
