import json,sys
for k,v in json.load(open(sys.argv[1]))['columns'][0]['results'].items():
    if isinstance(v,dict) and 'iops' in v and k not in('fill','read-back'):
        print(k,'%.0f/s %.0fMB %.0f/cpu'%(v['iops'],v['megabytes_per_second'],v['ios_per_cpu_second']),*['%s %.1f/%.0f/%.0f'%(o[0],*[v[o][p]/1e3 for p in('p50_us','p99_us','p999_us')]) for o in('read','write') if v[o]['count']])
