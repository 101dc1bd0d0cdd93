#: debian = ["povray"]
#: ignore = ["stderr"]  # progress, on a timer
#: mask = ['^# Render Date.*']
cat >scene.pov <<'END'
#version 3.7;
global_settings { assumed_gamma 1 }
camera { location <0, 1, -3> look_at 0 }
light_source { <3, 5, -4> rgb 1 }
isosurface {
    function { x * x + y * y + z * z - 1 + sin(9 * x) * sin(9 * y) * sin(9 * z) / 4 } max_gradient 60
    pigment { rgb <1, .6, .2> } finish { reflection .4 }
}
END
povray scene.pov -D +FP +WT1 +W1200 +H900
