package dev.tenure.e2e.objectapi.application;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;

/** The first deployment of {@link Probe}. */
@ObjectType(
    value = "probe",
    access = ProbeAccess.class,
    tasks = ProbeTasks.class,
    keptOnRestore = "revoked")
public final class ProbeVersion1 extends Probe {
  public ProbeVersion1(ObjectContext context) {
    super(context);
  }
}
