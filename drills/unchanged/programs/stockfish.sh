#: debian = ["stockfish"]
#: mask = ['^info depth \d+ currmove.*\n', '.*(lower|upper)bound.*\n', ' (nps|time|hashfull) \d+', '^(Total time|Nodes/second).*']
/usr/games/stockfish bench 16 1 17
