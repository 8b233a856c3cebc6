# Plots journal/runs/overload.csv. Run it from the repository's root: gnuplot scripts/overload.gnuplot
set terminal pngcairo size 900,560 font ",10"
set output "journal/runs/overload.png"
set datafile separator ","
set multiplot layout 2,2 columnsfirst
set logscale x 2
set xrange [0.22:4.5]
set xtics (0.25, 0.5, 0.7, 1, 2, 4)
set grid
set key above
set style data linespoints
do for [resource in "link cpu"] {
  set xlabel (resource eq "link" ? "Link load" : "CPU load")
  do for [field = 4:5] {
    set ylabel (field == 4 ? "Goodput" : "Bytes per useful byte")
    set yrange [0:(field == 4 ? 1.1 : 3)]
    plot for [version in "0c6ec55 new"] "< grep ^".resource.",".version." journal/runs/overload.csv" using 3:field \
      linewidth 2 pointtype 7 title (version eq "new" ? "This release" : "Previous release")
  }
}
unset multiplot
