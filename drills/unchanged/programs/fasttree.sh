#: debian = ["fasttree"]
#: inputs = ["invent.py"]
#: ignore = ["stderr"]  # progress, on a timer
python3 invent.py fasta 1200 1500 | fasttree -nt >tree.nwk
