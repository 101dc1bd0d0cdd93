#: debian = ["z3"]
#: inputs = ["invent.py"]
#: mask = [':(total-)?time .*']
python3 invent.py cnf 270 1190 >formula.cnf
z3 -st formula.cnf
