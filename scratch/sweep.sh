i=$(cat ../counter 2>/dev/null || echo 0); echo $((i+1)) > ../counter
export NR=8 CORES=8-15 R=2; B="python3 scratch/b.py"; AR="--calls all-reduce --bytes 1048576,16777216"; X="--calls all-to-all,all-gather,gather,scatter"
seg() { for s in $1; do for d in $2; do v+=("$3 --segment-bytes=$((s*1024)) DEPTH=$d"); done; done; }
v=()
case $i in
0) lscpu | grep -E "Model name|L2|L3"; for f in "" --flat; do $B "$f" "$AR" "NOPOST=1 NOSTAGE=1" NOSTAGE=1 new NT=0 NT=1 NT=2 ompi mpich; done;;
1) seg "16 32 64 128 256 512" "1 2 4" --lane-shape=sliced; seg "16 32 64" "8 16" --lane-shape=chain; $B "" "$AR" "${v[@]}";;
2) for r in 2 3 8; do seg "128 256 512 1024" "1 2 4" "--radix=$r"; done; $B "--flat --algorithm=sliced-tree" "$AR" "${v[@]}";;
3) for s in 32 64 128 256 512; do for d in 2 4; do v+=("SRC=$s DEPTH=$d"); done; done; $B "" "$X" new NT=0 NT=1 NT=2 "${v[@]}" ompi mpich;;
4) for s in 220 420 840 1680; do for d in 1 2 4; do v+=("SRC=$s END=$s DEPTH=$d"); done; done; $B --flat "$X" new NT=0 "${v[@]}" ompi mpich;;
5) seg "32 64 128 256" "2 4 8" --algorithm=two-tree; seg "60 120 240" "8 16" --algorithm=linear; $B --flat "$AR" "${v[@]}"
esac
