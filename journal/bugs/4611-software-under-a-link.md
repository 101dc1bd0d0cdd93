# 4611: software that was made under a linked /home was missing at that path

State: fixed.

**Found by.** Independent testing of software and data. Reading the code found the second part.

**How it showed.** A program lacked its settings, used its defaults, and succeeded. Also, a link of an image, such as `/opt`, vanished if
software was made below that name.

**Cause.** The client sought only the folder's absolute and real paths in its files. The sandbox dropped a link that it could not mount
through.

**Fix.** The client also seeks the paths through `$PWD`, the home and the links in `/`. Such a link of an image becomes a folder of links
to what it led to, resolved inside the image.

**Cost.** The software is searched once more for each such path.

**Test.** `test_software_is_found_at_a_path_that_led_through_a_link` and
`test_software_that_was_made_under_a_link_of_the_image_hides_nothing`.
