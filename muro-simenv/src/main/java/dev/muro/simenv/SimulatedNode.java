package dev.muro.simenv;

import dev.muro.common.Environment;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.common.resource.Event;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.ResourceControls;
import dev.muro.common.resource.Timing;
import dev.muro.net.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One machine: a disk and clocks, and at most one running process. */
public final class SimulatedNode {
  private final NodeId id;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final SimulatedClock clock;
  private @Nullable SimulatedLoop loop;
  private ResourceControls controls = ResourceControls.createUnlimited();
  private final Map<Event, Long> eventCounts = new ConcurrentHashMap<>();
  private final Metrics eventCounter =
      new Metrics() {
        @Override
        public void recordDuration(Timing timing, long nanos) {}

        @Override
        public void countEvent(Event event) {
          eventCounts.merge(event, 1L, Long::sum);
        }
      };
  private long memoryLimitBytes;
  private boolean rebooted = true;
  private LongSupplier preemptionNanos = () -> 0;
  private long minOffloadNanos;
  private long maxOffloadNanos = Duration.ofMillis(2).toNanos();

  SimulatedNode(NodeId id, Scheduler scheduler, SimulatedNetwork network, SplittableRandom random) {
    this.id = id;
    this.scheduler = scheduler;
    this.network = network;
    this.random = random;
    disk = new SimulatedDisk(random.split());
    clock = new SimulatedClock(scheduler);
  }

  public NodeId getId() {
    return id;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  /** Limits each use of the memory ledger of later processes; 0 for no limit. */
  public void setMemoryLimit(long limitBytes) {
    memoryLimitBytes = limitBytes;
  }

  /** Returns the controls of the latest process. */
  public ResourceControls getControls() {
    return controls;
  }

  /** Returns how often all processes of this node have counted {@code event}. */
  public long getEventCount(Event event) {
    return eventCounts.getOrDefault(event, 0L);
  }

  public boolean isRunning() {
    return loop != null;
  }

  public boolean isPaused() {
    return loop != null && loop.isPaused();
  }

  /**
   * Starts or restarts the process: calls {@code boot} with a new environment and returns its
   * result.
   */
  public <T extends @Nullable Object> T start(BiFunction<Environment, Transport, T> boot) {
    Invariants.check(loop == null, "node %s is already running", id);
    clock.startProcess(random.nextLong(1, 1L << 50), rebooted);
    rebooted = true;
    loop =
        new SimulatedLoop(
            scheduler,
            clock,
            () ->
                random.nextLong(
                    Math.max(minOffloadNanos, maxOffloadNanos / 20), maxOffloadNanos + 1));
    loop.setPreemption(() -> preemptionNanos.getAsLong());
    controls =
        ResourceControls.create(
            eventCounter,
            new MemoryLedger(memoryLimitBytes == 0 ? Long.MAX_VALUE / 4 : memoryLimitBytes),
            clock::getMonotonicNanos);
    return boot.apply(
        new Environment(id, clock, loop, disk, random.split(), controls),
        network.attachNode(id, loop));
  }

  /**
   * Cuts the power, if the node is running. Its tasks never run and its futures never complete. A
   * log write in progress can get as far as its sync; each unsynced write is then kept, dropped or
   * torn.
   */
  public void crash() {
    SimulatedLoop stoppedLoop = loop;
    if (stoppedLoop == null) {
      return;
    }
    loop = null;
    stoppedLoop.stop();
    disk.crashDuring(stoppedLoop::runPendingLogWork);
  }

  /** Like {@link #crash}, but the machine's uptime continues. */
  public void killProcess() {
    rebooted = rebooted && loop == null;
    crash();
  }

  /** Crashes the node and empties its disk. */
  public void wipe() {
    crash();
    disk.restoreSnapshot(new SimulatedDisk.Snapshot(Map.of()));
  }

  /** Freezes the process, if it is running. Its clocks go on and its messages wait. */
  public void pause() {
    if (loop != null) {
      loop.pause();
    }
  }

  public void resume() {
    if (loop != null) {
      loop.resume();
    }
  }

  /**
   * Passes each task of the running process, offloaded ones too, to {@code runner}, which must run
   * it at once.
   */
  public void setTaskRunner(Executor runner) {
    if (loop != null) {
      loop.setTaskRunner(runner);
    }
  }

  /** Sets the longest time that offloaded work, such as an fsync, takes. The default is 2 ms. */
  public void setMaxOffloadTime(Duration duration) {
    minOffloadNanos = 0;
    maxOffloadNanos = duration.toNanos();
  }

  /** Makes all offloaded work take {@code duration}, as on a disk that is always slow. */
  public void setOffloadTime(Duration duration) {
    minOffloadNanos = duration.toNanos();
    maxOffloadNanos = minOffloadNanos;
  }

  /**
   * Lets the process run for only 50 ms after each {@code pauseDuration}, {@code pauseCount} times.
   */
  public void starveProcess(Duration pauseDuration, int pauseCount) {
    long periodNanos = pauseDuration.plusMillis(50).toNanos();
    for (int index = 0; index < pauseCount; index++) {
      scheduler.schedule(index * periodNanos, this::pause);
      scheduler.schedule(index * periodNanos + pauseDuration.toNanos(), this::resume);
    }
  }

  /**
   * Sets how long a thread beside the loop is preempted before each of its steps. The default is 0.
   */
  public void setPreemption(LongSupplier delayNanos) {
    preemptionNanos = delayNanos;
  }

  /**
   * Pauses the node while {@code absence} runs the simulation, and resumes it with both clocks
   * where they stopped.
   */
  public void suspendWithClocks(Runnable absence) {
    long startNanos = scheduler.getNowNanos();
    pause();
    clock.setMonotonicRate(1e-9);
    absence.run();
    clock.setMonotonicRate(1);
    clock.jumpWallClock(Duration.ofNanos(startNanos - scheduler.getNowNanos()));
    resume();
  }
}
