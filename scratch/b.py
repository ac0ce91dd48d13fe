#!/usr/bin/env python3
# b.py 'common launch' 'bench opts' variant...   variant: words, K=V env, --x launch options, @bin
import sys,subprocess,json,os
launch,opts,*vs=sys.argv[1:]; res={v:{} for v in vs}
n=os.environ.get('NR','4'); cores=os.environ.get('CORES','26-29'); R=int(os.environ.get('R',2))
for r in range(R):
 for v in vs:
  env=dict(os.environ,OMPI_ALLOW_RUN_AS_ROOT='1',OMPI_ALLOW_RUN_AS_ROOT_CONFIRM='1'); ex=[]; b='build/release/bin'; flat='--flat' in launch
  for w in v.split():
   if w.startswith('--'): ex.append(w)
   elif w[0]=='@': b='/tmp/bulk/'+w[1:]
   elif '=' in w: k,x=w.split('='); env['RS_'+k]=x
  cmd=[b+'/rankscan','run','-n',n,'--timeout','30s']+launch.split()+ex+['--',b+'/bulk_benchmark']
  if v=='ompi': cmd=['../mpi/openmpi/bin/mpiexec','-n',n,'--bind-to','none','--mca','pml','ob1','--mca','btl','self,tcp' if flat else 'self,sm','--mca','btl_tcp_if_include','lo','build/peers/openmpi/bin/mpi_bulk_peer']
  if v=='mpich':
   env.update(dict(MPIR_CVAR_NOLOCAL='1',UCX_TLS='self,tcp',UCX_NET_DEVICES='lo') if flat else dict(UCX_TLS='self,sm')); cmd=['../mpi/mpich/bin/mpiexec','-n',n,'build/peers/mpich/bin/mpi_bulk_peer']
  o=subprocess.run(['taskset','-c',cores]+cmd+['--seconds','0.15']+opts.split(),env=env,capture_output=True,text=True,stdin=subprocess.DEVNULL)
  if o.returncode: print(v,o.stderr[-400:])
  for l in o.stdout.splitlines():
   j=json.loads(l[l.index('{'):]); assert j['verified']; res[v].setdefault((j['call'],j['bytes']),[]).append(j['p50_us'])
for v in vs: print(v,*(f"{sorted(x)[len(x)//2]:.0f}" for x in res[v].values()))
