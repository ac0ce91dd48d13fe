i=$(cat ../counter 2>/dev/null || echo 0); echo $((i+1)) > ../counter
export NR=8 CORES=8-15 R=3; C="python3 scratch/cmp.py -n 8 --cores 8-15 -r 3 --kib 1100,15000 --c all-reduce,exclusive-scan,exclusive-scan-with-total,reduce"
case $i in
0) lscpu | grep -E "Model name|L2|L3|Thread"; grep -c avx512f /proc/cpuinfo; $C --t shm --op sum;;
1) $C --t shm --op affine;;
2) $C --t tcp --op sum;;
3) $C --t tcp --op affine;;
4) python3 scratch/b.py "" "--bytes 1126400,15360000" new ompi mpich;;
5) python3 scratch/b.py --flat "--bytes 1126400,15360000" new ompi mpich; taskset -c 8-15 build/release/bin/rankscan run -n 8 --flat -- build/release/bin/bulk_benchmark --calls all-to-all --bytes 1126400,15360000 --tcp localhost:9000 | cut -c1-100
esac
