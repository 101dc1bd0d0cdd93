from tidepool.cli import main

main(prog_name="tidepool")
