import glob


def found_in(folder, pattern):
    """`Path.glob` raises if a node removes a folder under it meanwhile."""
    return [folder / each for each in glob.glob(pattern, root_dir=folder, include_hidden=True)]
