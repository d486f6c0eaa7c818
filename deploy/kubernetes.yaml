# Four hosts of eight ranks. NOT TESTED on a cluster.
#
#   openssl rand -hex 16 | tr -d '\n' | kubectl create secret generic driftsum --from-file=token=/dev/stdin
#   kubectl apply -f deploy/kubernetes.yaml
#
# The job uses every NIC of a pod that reaches the other pods. A pod has only one, unless you give it
# further networks, or hostNetwork. DRIFTSUM_NICS narrows the choice.
#
# An indexed Job gives each pod a stable name, which a pod that replaces it takes over.
apiVersion: v1
kind: Service
metadata:
  name: driftsum
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: train
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  # A failed pod is replaced once it has gone, and the others keep running.
  backoffLimitPerIndex: 10
  podReplacementPolicy: Failed
  template:
    spec:
      subdomain: driftsum
      restartPolicy: Never
      containers:
        - name: train
          image: registry.example.com/train:latest
          command: [bash, -c]
          args:
            - >-
              printf 'train-%s.driftsum\n' {0..3} > /tmp/hosts &&
              exec driftsum run -n 8 --restart --hostfile /tmp/hosts
              --host-index "$JOB_COMPLETION_INDEX" -- python train.py
          env:
            - name: DRIFTSUM_TOKEN
              valueFrom:
                secretKeyRef: {name: driftsum, key: token}
            # Each Job has a new UID, which its pods share. So a new pod is a repair, and a new Job is a new launch.
            - name: DRIFTSUM_JOB
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['batch.kubernetes.io/controller-uid']
            - name: DRIFTSUM_MAX_MISSING
              value: "8"
          resources:
            limits:
              nvidia.com/gpu: 8
