#!/usr/bin/env python3
import sys,collections as C
rows=C.OrderedDict();cur=None
for l in open(sys.argv[1]):
    p=l.split(); t=float(p[0]); kv=dict(x.split('=',1) for x in p[3:] if '=' in x)
    if p[2]=='row': cur=rows.setdefault(kv['n'],[]); t0=t; continue
    if cur is not None: cur.append((t-t0,p[1],p[2],kv))
N=int(sys.argv[2]) if len(sys.argv)>2 else 3
def q(a): a=sorted(a); return '%.0f/%.0f/%.0f'%tuple(a[int((len(a)-1)*x)]*1e3 for x in(.5,.99,1)) if a else '-'
for name,ev in rows.items():
    if not ev or 'read' in name: continue
    hot=C.Counter(e[1] for e in ev if e[2]=='put').most_common(1)[0][0]
    W=C.defaultdict(list);w={};c={};commits=C.defaultdict(list);puts={};P=C.defaultdict(list);long=[]
    for t,v,k,kv in ev:
        if k=='wait' or k=='end':
            if v in w:
                s,b,o=w.pop(v); W[s,v==hot].append(t-b); long.append((t-b,b,v,s,o))
            if k=='wait' and kv['s']!='None': w[v]=(kv['s'][5:-1],t,kv)
        if k=='begin': c[v]={'begin':(t,kv)}
        elif k in('prepare','census','copied','ahead','index','voted','end') and v in c:
            c[v][k]=(t,kv)
            if k=='end': commits[v].append(c.pop(v))
        elif k=='put': puts[v,kv['n']]=(t,kv['kind'])
        elif k in('stored','done') and (v,kv['n']) in puts: b,kind=puts[v,kv['n']]; P[kind[0]+k[0]].append(t-b)
    print('#',name,' '.join('%s%s %d:%.2fs'%(s,'*'*h,len(a),sum(a)) for (s,h),a in W.items()),'|',' '.join('%s %d:%s'%(k,len(a),q(a)) for k,a in P.items() if k[1]=='d'))
    ph=['begin','prepare','census','copied','ahead','index','voted','end']
    cs=[x for x in commits[hot] if len(x)==8]
    if cs:
      print(' n',len(cs),' '.join(b[:3]+' '+q([x[b][0]-x[a][0] for x in cs]) for a,b in zip(ph,ph[1:])),'q',*[cs[i]['end'][1]['q'] for i in(0,len(cs)//2,-1)],'cop',sum(int(x['copied'][1]['parts']) for x in cs),'ix',sum(int(x['index'][1]['parts']) for x in cs),'wr',sum(int(x['begin'][1]['act']) for x in cs),'log',cs[0]['begin'][1]['log'],'cens',sum(x['census'][1]['did']=='true' for x in cs))
    for d,b,v,s,o in sorted(long,key=lambda x:-x[0])[:N]:
        x=[x for x in commits[v] if x['begin'][0]<=b+d/2 and len(x)==8][-1:]
        print(' %s %.0f@%.1f %s d%s n%s p%s'%(s,d*1e3,b,'*' if v==hot else v,o['data'],o['notices'],o['packing']),end='')
        for x in x:
            k=x['begin'][1]; print(' <%+.0f %s q%s r%s/%s w%s a%s+%s g%s %s'%((x['begin'][0]-b)*1e3,k['e'][:2],k['q'],k['room'],k['target'],k['want'],k['allow'],k['ahead'],k['gentle'],k['dem'][:1]),','.join('%.0f'%((x[b][0]-x[a][0])*1e3) for a,b in zip(ph,ph[1:])),'c%s-%s'%(x['copied'][1]['parts'],x['copied'][1]['drops']),end='')
        print()
    Z=C.defaultdict(list); last=max([e[0] for e in ev if e[2]=='put'])
    for t,v,k,kv in ev:
        if k.startswith('slow') and t<=last:
            n=int(kv.get('len',0)); Z[k[4:7]+({'true':'W','false':'R'}.get(kv.get('w'),''))+('L' if n>=262144 else '')+('p' if kv.get('patches','0')!='0' else '')].append(int(kv['ms'])/1e3)
    print(' slow',' '.join('%s %d:%s'%(k,len(a),q(a)) for k,a in sorted(Z.items())))
