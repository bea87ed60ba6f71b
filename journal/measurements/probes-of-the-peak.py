#!/usr/bin/env python3
"""probes-of-the-peak.py CHECKOUT FOLDER: compiles traced copies of a few classes into FOLDER, which goes first on the class path.

With KEELSON_PROBE set to a folder, each process logs its events there. A probe that does not fit the checkout is left out.
"""
import sys,glob,subprocess,os,tempfile,shutil
src,out=sys.argv[1:3]
P='dev.keelson.protocol.Probe.log'
PROBE=r'''package dev.keelson.protocol;
import java.io.*;
import java.util.concurrent.*;
/** Writes one line for each traced event, off the caller's thread. */
public final class Probe {
  private static final ConcurrentLinkedQueue<Object[]> LINES = new ConcurrentLinkedQueue<>();
  private static final String FOLDER = System.getenv("KEELSON_PROBE");
  static {
    if (FOLDER != null) Thread.ofPlatform().daemon().name("probe").start(() -> {
      try (var out = new BufferedWriter(new FileWriter(FOLDER + "/probe-" + ProcessHandle.current().pid() + ".txt"))) {
        while (true) {
          for (Object[] l; (l = LINES.poll()) != null; ) {
            out.write(l[0].toString());
            for (Object o : (Object[]) l[1]) { out.write(' '); out.write(String.valueOf(o)); }
            out.write('\n');
          }
          out.flush();
          Thread.sleep(200);
        }
      } catch (Exception e) { e.printStackTrace(); }
    });
  }
  public static void log(Object... fields) { if (FOLDER != null) LINES.add(new Object[] {System.currentTimeMillis(), fields}); }
}
'''
G={
'slices':{'bench/MergeCommand':[('      int status = 0;\n','''      for (int i = 0; i < runs.size(); i++) {
        console.progress("START " + i + " " + runs.get(i).getFirst().step().startMillis());
        for (SliceResult s : runs.get(i)) {
          var l = s.result().latencies();
          console.progressf("SLICE %d %d %.1f %.1f %.1f %.1f %.1f %.1f", i, s.roster().slice().index(), Result.millis(l, Kind.READ, 50), Result.millis(l, Kind.READ, 99), Result.millis(l, Kind.UPDATE, 50), Result.millis(l, Kind.UPDATE, 99), Result.millis(l, Kind.HOT_WRITE, 50), Result.millis(l, Kind.HOT_WRITE, 99));
        }
      }
      int status = 0;
''')]},
'fail':{'store/StoreException':[('    this.inDoubt = inDoubt;\n','    this.inDoubt = inDoubt;\n'+P+'("FAIL", inDoubt, message);\n')]},
'drop':{'session/Failover':[('    gone.link.close();\n    guard.use(null);',P+'("DROP", dialer.hello.name(), gone.address, gone.open, reason);\n    gone.link.close();\n    guard.use(null);')]},
'refer':{'commit/Affinity':[('writer.tell(advice.apply(node.address()));\n','writer.tell(advice.apply(node.address()));\n'+P+'("MOVE", to, StackWalker.getInstance().walk(s -> s.map(f -> f.getMethodName()).filter(n -> n.matches("shed|referHome|referToLeader|onHomes")).findFirst().orElse("other")), log.leader() == context.node());\n')]},
'homes':{'core/Homes':[('    reports.put(from, heard);\n','    reports.put(from, heard);\n'+P+'("LOAD", from, load.sessions(), load.lagMicros(), load.delayMicros(), load.limitsUpdates(), isClosed(from), context.avoids(from));\n')]},
'table':{'core/Homes':[('    table = homes.isEmpty() ? table : HomePlanner.revise(table, topology, homes, writers);\n','    var was = table;\n    table = homes.isEmpty() ? table : HomePlanner.revise(table, topology, homes, writers);\n'+P+'("TABLE", !was.equals(table), homes.toString().replace(" ", ""), writers.size());\n')]},
'window':{'commit/CommitWindow':[('    expected *= FADE;\n','    expected *= FADE;\n if (now > probed + 250_000) { probed = now; '+P+'("WINDOW", Thread.currentThread().getName(), state, size.commits(), size.inFlight(), held.size(), writers.waiting(), writers.haveBacklogs(), size.seesQueue(), arrears.exist()); }\n'),('  private double expected;\n','  private double expected; private long probed = Long.MIN_VALUE / 2;\n')]},
'res':{'sequencer/Reservation':[('  long askedMicros;\n','''  long askedMicros; long commitAt, turn, askedLimit, blockerHeld, endedAt; String lastBlocker = "-"; int size;
  String kind() { return id == 0 ? "parked" : (defers && size == 1 ? "hotw" : defers ? "deferw" : isReader() ? (sharedOnly ? "reader" : "readerw") : "writer") + (lags ? "+lag" : isSlow() ? "+slow" : "") + (firm ? "+firm" : ""); }
  Reservation grantBlocker, endBlocker; boolean ranOut;
''')],
 'sequencer/Reservations':[
 ('      // A client that calls its update slow','      reservation.size = (int) (request.exclusive().size() + request.shared().size()); reservation.turn = turnMicros; reservation.askedLimit = reservation.limitMicros;\n      // A client that calls its update slow'),
 ('    own.state = deferred ? State.DEFERRED','    own.commitAt = context.now();\n    own.state = deferred ? State.DEFERRED'),
 ('    request.blocker = blocker;\n','    request.blocker = blocker;\n if (request.isCommitting()) request.endBlocker = blocker; else request.grantBlocker = blocker;\n'),
 ('  private void end(Reservation reservation) {\n','''  private final java.util.LinkedHashMap<Long, Reservation> ranOut = new java.util.LinkedHashMap<>();
  private static String about(Reservation b) { return b == null ? "- 0 0 0" : b.kind() + (b.ranOut ? "!" : "") + " " + (b.grantedMicros == 0 ? 0 : (b.endedAt == 0 ? b.commitAt : b.endedAt) - b.grantedMicros) + " " + b.gateway + " " + b.limitMicros; }
  private void late(long id, String how) { if (ranOut.remove(id) instanceof Reservation r) '''+P+'''("LATE", r.kind(), how, r.gateway, context.now() - r.grantedMicros, r.limitMicros); }
  private void end(Reservation reservation) {
    { Reservation r = reservation; long now = context.now(); r.endedAt = now; r.ranOut = r.hasExpired(now);
      boolean rare = r.defers && r.size == 1;
      if (rare || r.arrival % 23 == 0) {
        if (r.ranOut) { ranOut.put(r.id, r); if (ranOut.size() > 5000) ranOut.pollFirstEntry(); }
        '''+P+'''("RES", r.kind(), rare ? 1 : 23, r.state, r.ranOut, !r.blocked.isEmpty(), r.gateway, (r.grantedMicros == 0 ? now : r.grantedMicros) - r.askedMicros, r.grantedMicros == 0 ? 0 : (r.commitAt == 0 ? now : r.commitAt) - r.grantedMicros, r.commitAt == 0 ? 0 : now - r.commitAt, r.limitMicros, r.askedLimit, r.holdMicros, r.turn, r.entries.size(), about(r.grantBlocker), about(r.endBlocker));
      }
      r.grantBlocker = null; r.endBlocker = null; }
'''),
 ('    Reservation own = find(owner, id);\n    Predicate','    Reservation own = find(owner, id); if (own == null) late(id, "commit");\n    Predicate'),
 ('  void release(String owner, long id) {\n','  void release(String owner, long id) {\n late(id, "release");\n')]},
}
J=os.environ["JAVA_HOME"]+"/bin/javac"
def build(groups):
    t=tempfile.mkdtemp(); texts={}
    for g in groups:
        for name,subs in G[g].items():
            f=glob.glob(f'{src}/**/src/main/java/**/{name}.java',recursive=True)
            if not f: return 'no file'
            s=texts.get(name) or open(f[0]).read()
            for a,b in subs:
                if a not in s: return 'no match: '+a.strip()[:50]
                s=s.replace(a,b,1)
            texts[name]=s
    files=[t+"/Probe.java"]; open(files[0],"w").write(PROBE)
    for name,s in texts.items():
        files.append(t+'/'+name.split('/')[-1]+'.java'); open(files[-1],'w').write(s)
    r=subprocess.run([J,'-J-XX:TieredStopAtLevel=1','-proc:none','-nowarn','-cp',src+'/target/lib-rigs/*','-d',out,*files],capture_output=True,text=True)
    shutil.rmtree(t)
    return r.stderr[:600] if r.returncode else None
if build(G):
    ok=[]
    for g in G:
        e=build(ok+[g])
        if e: print('left out',g,e)
        else: ok.append(g)
