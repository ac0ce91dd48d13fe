import json,subprocess,sys,os,argparse
ap=argparse.ArgumentParser(); ap.add_argument('-n',type=int,default=4); ap.add_argument('--cores',default='26-29')
ap.add_argument('--t',default='shm,tcp'); ap.add_argument('--op',default='sum,affine'); ap.add_argument('--kib',default='1024,16384')
ap.add_argument('--c',default='all-reduce,exclusive-scan,exclusive-scan-with-total'); ap.add_argument('--who',default='base,new,ompi,mpich'); ap.add_argument('-r',type=int,default=2); ap.add_argument('--x',default='')
a=ap.parse_args(); T=['taskset','-c',a.cores]
M={'all-reduce':'allreduce','exclusive-scan':'exscan+barrier','exclusive-scan-with-total':'exscan+bcast+barrier','reduce':'reduce+barrier'}
def run(who,t,op,kib,c):
    n=int(kib)*1024//(8 if op=='sum' else 128); env=dict(os.environ)
    if who in('ompi','mpich'):
        args=['--modes',M[c],'--elements',str(n),'--operator',op,'--seconds','0.3']
        if who=='ompi':
            env.update(OMPI_ALLOW_RUN_AS_ROOT='1',OMPI_ALLOW_RUN_AS_ROOT_CONFIRM='1')
            cmd=['../mpi/openmpi/bin/mpiexec','-n',str(a.n),'--bind-to','none','--mca','pml','ob1','--mca','btl','self,tcp' if t=='tcp' else 'self,sm','--mca','btl_tcp_if_include','lo','build/peers/openmpi/bin/mpi_peer']+args
        else:
            env.update(dict(MPIR_CVAR_NOLOCAL='1',UCX_TLS='self,tcp',UCX_NET_DEVICES='lo') if t=='tcp' else dict(UCX_TLS='self,sm'))
            cmd=['../mpi/mpich/bin/mpiexec','-n',str(a.n),'build/peers/mpich/bin/mpi_peer']+args
    else:
        name,*extra=who.split('+')
        cmd=['build/release/bin/rankscan' if name=='new' else '../start/build/release/bin/rankscan','bench','-n',str(a.n),'--collective',c,'--operator',op,'--elements',str(n),'--json','--timeout','30s','--iterations',str(max(8,100*1024//int(kib))),'--warmup','4']+(['--flat'] if t=='tcp' else [])+a.x.split()+['--'+e for e in extra]
    o=subprocess.run(T+cmd,env=env,capture_output=True,text=True,stdin=subprocess.DEVNULL)
    try: j=json.loads(o.stdout[o.stdout.index('{'):]); assert j['verified']; return j['p50_us']/1000
    except Exception: print(o.stdout,o.stderr); return 0
for t in a.t.split(','):
 for op in a.op.split(','):
  for kib in a.kib.split(','):
   for c in a.c.split(','):
    r={w:[] for w in a.who.split(',')}
    for _ in range(a.r):
     for w in r: r[w].append(run(w,t,op,kib,c))
    print(kib,c.replace('exclusive-','ex'),' '.join(f"{w} {sorted(v)[len(v)//2]:.2f}({min(v):.2f}-{max(v):.2f})" for w,v in r.items()),flush=True)
